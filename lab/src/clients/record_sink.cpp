#include "clients/record_sink.hpp"

#include <algorithm>
#include <cstdio>

#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

std::vector<char> allocate_buffer(size_t expected_size) {
  return std::vector<char>(std::clamp<size_t>(expected_size, BUFSIZ, size_t{256} << 20));
}

std::ofstream create_file(const std::filesystem::path& path, std::vector<char>& buffer) {
  std::ofstream file;
  file.rdbuf()->pubsetbuf(buffer.data(), static_cast<std::streamsize>(buffer.size()));
  file.open(path, std::ios::binary);
  check_system_call(file.is_open() ? 0 : -1, "cannot create {}", path.string());
  return file;
}

void check_file(const std::ofstream& file) {
  check_system_call(file.good() ? 0 : -1, "cannot write client records");
}

template <class Record>
void write_record(std::ofstream& file, const Record& record) {
  file.write(reinterpret_cast<const char*>(&record), sizeof(record));
  check_file(file);
}

}  // namespace

FileRecordSink::FileRecordSink(const std::filesystem::path& output_directory, uint32_t shard_index,
                               CompletionHandler handle_completion, size_t expected_connection_count,
                               size_t expected_request_count)
    : connection_buffer_(allocate_buffer(expected_connection_count * sizeof(ConnectionRecord))),
      request_buffer_(allocate_buffer(expected_request_count * sizeof(RequestRecord))),
      connection_file_(
          create_file(output_directory / fmt::format("connections-{}.bin", shard_index), connection_buffer_)),
      request_file_(
          create_file(output_directory / fmt::format("requests-{}.bin", shard_index), request_buffer_)),
      handle_completion_(std::move(handle_completion)) {}

void FileRecordSink::write_connection(const ConnectionRecord& record) {
  write_record(connection_file_, record);
}

void FileRecordSink::write_request(const RequestRecord& record) { write_record(request_file_, record); }

void FileRecordSink::write_completion(uint32_t flood_index, PacketView packet) {
  handle_completion_(flood_index, packet);
}

void FileRecordSink::close_files() {
  for (std::ofstream* file : {&connection_file_, &request_file_}) {
    file->close();
    check_file(*file);
  }
}

}  // namespace syntick::lab
