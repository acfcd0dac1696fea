#include "clients/record_sink.hpp"

#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

std::ofstream create_file(const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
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
                               CompletionHandler handle_completion)
    : connection_file_(create_file(output_directory / fmt::format("connections-{}.bin", shard_index))),
      request_file_(create_file(output_directory / fmt::format("requests-{}.bin", shard_index))),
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
