#include "filter/source_rows.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hpp"
#include "base/text.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxQuotedSize = 100;  // of a field in an error message
constexpr size_t kMaxHeaderRowCount = 10;
constexpr size_t kMaxFieldCount = 1000;

bool is_line_break(char character) { return character == '\n' || character == '\r'; }

bool ends_field(char character) {
  return is_line_break(character) || std::string_view(",;|\t ").find(character) != std::string_view::npos;
}

bool has_only(std::string_view text, std::string_view characters) {
  return text.find_first_not_of(characters) == std::string_view::npos;
}

// `text` starts with a quote. Two adjacent quotes inside it stand for one.
size_t find_closing_quote(std::string_view text) {
  size_t index = text.find('"', 1);
  while (index != std::string_view::npos && text.substr(index).starts_with("\"\""))
    index = text.find('"', index + 2);
  return index;
}

// True also for a mistyped address, but not for a date, a time or a MAC address.
bool resembles_address(std::string_view field) {
  return (std::ranges::count(field, '.') >= 3 || std::ranges::count(field, ':') >= 6 ||
          field.find("::") != std::string_view::npos) &&
         has_only(field, "0123456789.:abcdefABCDEF/[]");
}

Prefix parse_source(std::string_view field) {
  field = field.substr(0, kMaxQuotedSize);
  if (field.starts_with('[') && field.ends_with(']')) return parse_prefix(field.substr(1, field.size() - 2));
  const bool has_port = field.starts_with('[') || std::ranges::count(field, ':') == 1;
  return has_port ? Prefix{parse_endpoint(field).address, 8 * sizeof(Address)} : parse_prefix(field);
}

// The rules and the row count with which psql and mysql frame a table.
bool is_table_frame(const std::vector<std::string_view>& fields) {
  if (fields.size() == 2 && fields[0].starts_with('(') && (fields[1] == "row)" || fields[1] == "rows)"))
    return true;
  return std::ranges::all_of(fields, [](std::string_view field) { return has_only(field, "-+="); });
}

}  // namespace

std::optional<Prefix> SourceRowReader::read_row() {
  split_fields();
  const auto source = std::ranges::find_if(fields_, resembles_address);
  if (source == fields_.end()) {
    if (!is_table_frame(fields_)) check_header();
    return std::nullopt;
  }
  has_data_row_ = true;
  if (const auto other = std::find_if(source + 1, fields_.end(), resembles_address); other != fields_.end()) {
    throw InputError(fmt::format("has the addresses {} and {}; keep one client's address on each line",
                                 source->substr(0, kMaxQuotedSize), other->substr(0, kMaxQuotedSize)));
  }
  return parse_source(*source);
}

void SourceRowReader::split_fields() {
  line_number_ = next_line_number_++;
  fields_.clear();
  while (!rest_.empty() && !is_line_break(rest_.front())) {
    if (rest_.starts_with(kByteOrderMark)) {  // concatenated files have one each
      rest_.remove_prefix(kByteOrderMark.size());
      continue;
    }
    const bool is_comment = rest_.front() == '#';
    const size_t closing_quote = rest_.front() == '"' ? find_closing_quote(rest_) : std::string_view::npos;
    size_t size = std::ranges::find_if(rest_, is_comment ? is_line_break : ends_field) - rest_.begin();
    if (closing_quote != std::string_view::npos) size = closing_quote + 1;
    std::string_view field = rest_.substr(0, size);
    next_line_number_ += std::ranges::count(field, '\n');
    if (size >= 2 && field.front() == field.back() && has_only(field.substr(0, 1), "\"'"))
      field = field.substr(1, size - 2);
    field = trim_whitespace(field);
    if (!is_comment && !field.empty() && fields_.size() < kMaxFieldCount) fields_.push_back(field);
    rest_.remove_prefix(std::max<size_t>(size, 1));
  }
  rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<size_t>(rest_.size(), 1));
}

// Titles and column names precede the data, and concatenated exports repeat them.
void SourceRowReader::check_header() {
  if (std::ranges::count(header_rows_, fields_) != 0) return;
  const std::string text =
      fmt::format("{:.{}}", fmt::join(fields_, " "), kMaxQuotedSize).substr(0, kMaxQuotedSize);
  if (text.find('\0') != std::string::npos) throw InputError("has a NUL byte; save the file as UTF-8");
  const bool is_mistyped_address = std::isdigit(static_cast<uint8_t>(text.front())) != 0 &&
                                   fields_.front().find_first_of(".:") != std::string_view::npos;
  if (has_data_row_ || is_mistyped_address || header_rows_.size() == kMaxHeaderRowCount)
    throw InputError(
        fmt::format("expected an IP address such as 192.0.2.1 or 2001:db8::1, got \"{}\"", text));
  header_rows_.push_back(fields_);
}

}  // namespace syntick
