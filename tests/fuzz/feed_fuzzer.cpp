// The input is the size of each read, in one byte, and then a feed's plaintext.
#include <algorithm>

#include "directory/messages.hpp"
#include "directory/session_table.hpp"
#include "fuzz/fuzzer.hpp"

namespace syntick::directory {
namespace {

using test::check_property;

std::pair<std::vector<Message>, std::string> parse_stream(std::span<const uint8_t> stream, size_t read_size) {
  FeedParser parser;
  std::vector<Message> messages;
  try {
    for (size_t offset = 0; offset < stream.size(); offset += read_size) {
      parser.add_input(stream.subspan(offset, std::min(read_size, stream.size() - offset)));
      while (std::optional<Message> message = parser.take_message()) messages.push_back(std::move(*message));
    }
  } catch (const FeedError& error) {
    return {messages, error.what()};
  }
  return {messages, ""};
}

void check_feed(std::span<const uint8_t> stream, size_t read_size) {
  const auto result = parse_stream(stream, read_size);
  check_property(result == parse_stream(stream, stream.size()), "the division of the stream changes nothing");
  std::vector<Bucket> buckets(kBucketsPerPage);
  SessionTable table(buckets, {1, 2}, [] { return 5000; });
  table.set_retention_ms(1000);
  for (size_t index = 0; index < result.first.size(); ++index) {
    const Message& message = result.first[index];
    check_property(std::holds_alternative<Hello>(message) == (index == 0),
                   "only the first message is a hello");
    if (const auto* claims = std::get_if<std::vector<Claim>>(&message))
      table.store_claims(kFirstPeer + index % 2, *claims);
  }
  const SessionTable recount(buckets, {1, 2});
  for (const Owner owner : {kFirstPeer, kFirstPeer + 1})
    check_property(table.get_entry_count(owner) == recount.get_entry_count(owner),
                   "the table's counts are right");
}

}  // namespace
}  // namespace syntick::directory

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size != 0) syntick::directory::check_feed({data + 1, size - 1}, data[0] + 1);
  return 0;
}
