// Finds the addresses in a plain list, or in a table as a database, a spreadsheet or a log exports it.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/endpoint.hpp"

namespace syntick {

class SourceRowReader {
 public:
  // `text` must outlive the reader.
  explicit SourceRowReader(std::string_view text) : rest_(text) {}

  bool has_rows() const { return !rest_.empty(); }
  // The next row's address or prefix; nothing for an empty row, a comment or a header. Throws InputError, and
  // then continues with the following row.
  std::optional<Prefix> read_row();
  bool has_header() const { return !header_rows_.empty(); }
  // Of the row that was read last.
  size_t get_line_number() const { return line_number_; }

 private:
  void split_fields();
  void check_header();

  std::string_view rest_;
  size_t line_number_ = 0;
  size_t next_line_number_ = 1;
  std::vector<std::string_view> fields_;  // without quotes, and none is empty
  std::vector<std::vector<std::string_view>> header_rows_;
  bool has_data_row_ = false;
};

}  // namespace syntick
