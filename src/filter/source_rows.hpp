// Finds the addresses in a plain list, or in a table as a database, a spreadsheet or a log exports it
// (journal/proven-source-exports.md).
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/endpoint.hpp"

namespace syntick {

class SourceRowReader {
 public:
  // `text` must outlive the reader.
  explicit SourceRowReader(std::string_view text);

  bool has_rows() const { return !rest_.empty(); }
  // The next row's address or prefix; nothing for an empty row, a comment, a header or a NULL address. Throws
  // InputError, and then continues with the following row.
  std::optional<Prefix> read_row();
  bool has_header() const { return !header_rows_.empty(); }
  // Of the row that was read last.
  size_t get_line_number() const { return line_number_; }

 private:
  // Every separator ends a field, but only `delimiter_` ends a column.
  struct Field {
    std::string_view text;  // without quotes, and not empty
    size_t column;

    bool operator==(const Field&) const = default;
  };

  void split_fields();
  bool starts_comment() const;
  size_t measure_quoted_field();
  bool is_candidate(const Field& field) const;
  bool is_null_column(size_t column) const;
  bool is_table_frame() const;
  void check_header();

  std::string_view rest_;
  char delimiter_;  // '\n' in a file without columns
  size_t line_number_ = 0;
  size_t next_line_number_ = 1;
  std::vector<Field> fields_;
  size_t last_column_ = 0;
  bool has_ambiguous_quote_ = false;
  std::vector<std::vector<Field>> header_rows_;
  std::vector<size_t> version_columns_;
  std::optional<size_t> address_column_;  // of the last data row
};

}  // namespace syntick
