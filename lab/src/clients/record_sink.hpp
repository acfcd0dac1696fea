#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <vector>

#include "clients/records.hpp"

namespace syntick::lab {

class RecordSink {
 public:
  virtual ~RecordSink() = default;

  virtual void write_connection(const ConnectionRecord& record) = 0;
  virtual void write_request(const RequestRecord& record) = 0;
  // The first data segment of a connection opened for the replay flood `flood_index`.
  virtual void write_completion(uint32_t flood_index, PacketView packet) = 0;
};

using CompletionHandler = std::function<void(uint32_t flood_index, PacketView packet)>;

// Writes one shard's record files. Throws if a write fails. A write can stall the worker for tens of
// milliseconds (journal/mixed-flood-lab.md), so the expected records stay in memory until the end.
class FileRecordSink final : public RecordSink {
 public:
  FileRecordSink(const std::filesystem::path& output_directory, uint32_t shard_index,
                 CompletionHandler handle_completion, size_t expected_connection_count,
                 size_t expected_request_count);

  void write_connection(const ConnectionRecord& record) override;
  void write_request(const RequestRecord& record) override;
  void write_completion(uint32_t flood_index, PacketView packet) override;
  void close_files();

 private:
  std::vector<char> connection_buffer_;
  std::vector<char> request_buffer_;
  std::ofstream connection_file_;
  std::ofstream request_file_;
  CompletionHandler handle_completion_;
};

}  // namespace syntick::lab
