// The production keyring and packet code against the vectors that the Python reference generated.
#include <gtest/gtest.h>

#include <fstream>

#include <nlohmann/json.hpp>

#include "filter/filter.hpp"
#include "keyring/hex.hpp"
#include "packet/parse.hpp"
#include "support/keyrings.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

using nlohmann::json;

const ServiceSet kVectorServices =
    make_service_set({{kIpv4Service.address, 443}, {kIpv6Service.address, 443}});
constexpr uint32_t kCopyCount = 37;  // whole vectors of lanes and a remainder

std::vector<json> read_vectors(std::string_view type, const std::string& file_name = "vectors.jsonl") {
  std::vector<json> vectors;
  std::ifstream file(SYNTICK_VECTORS_DIRECTORY "/" + file_name);
  for (std::string line; std::getline(file, line);) {
    if (json vector = json::parse(line); vector["type"] == type) vectors.push_back(std::move(vector));
  }
  EXPECT_FALSE(vectors.empty()) << "no vector of type " << type << " in " << file_name;
  return vectors;
}

BaseKey get_key(const json& name) {
  static const std::vector<json> kKeys = read_vectors("key");
  const json& fields = *std::ranges::find_if(kKeys, [&](const json& key) { return key["name"] == name; });
  BaseKey key{.parameters = {.server = {fields["mss"], fields["window"], fields["window_scale"]},
                             .validity_s = fields["validity_s"],
                             .max_clock_skew_s = fields["max_clock_skew_s"]}};
  for (const auto& [parameter_name, option] : kOptionParameters) {
    if (!fields[parameter_name].get<bool>()) key.parameters.server.disabled_options |= option;
  }
  EXPECT_TRUE(parse_hex(fields["secret"].get<std::string>(), key.secret));
  return key;
}

// The vector's first key is active, and its second is staged.
LiveKeys get_live_keys(const json& vector) {
  Keyring keyring;
  for (const json& name : vector["keys"]) keyring.keys.push_back(get_key(name));
  if (keyring.keys.size() == 2) keyring.keys.back().role = KeyRole::kStaged;
  const int64_t unix_time_ms = vector["unix_time_ms"];
  return make_state(keyring, unix_time_ms).get_live_keys(read_clock(unix_time_ms));
}

json convert_to_options(const Handshake& handshake) {
  const bool has_scale = handshake.client_window_scale != kNoWindowScale;
  return {{"mss", handshake.client_mss},
          {"window_scale", has_scale ? json(handshake.client_window_scale) : json()},
          {"has_sack", handshake.sack_permitted},
          {"has_timestamps", handshake.has_timestamps},
          {"has_ecn", handshake.has_ecn}};
}

TEST(CookieVectors, SlotKeysMatch) {
  for (const json& vector : read_vectors("slot_key")) {
    const auto bytes =
        std::bit_cast<std::array<uint8_t, 16>>(derive_slot_key(get_key(vector["key"]), vector["slot"]));
    EXPECT_EQ(format_hex(bytes), vector["slot_key"].get<std::string>()) << vector["name"];
  }
}

// revision-N.jsonl is frozen: it has valid completions that revision N's own reference generated.
TEST(CookieVectors, CookiesOfEarlierRevisionsKeepTheirMeaning) {
  std::vector<json> vectors;
  for (uint32_t revision = 1; revision < kCookieRevision; ++revision) {
    std::ranges::copy(read_vectors("completion", fmt::format("revision-{}.jsonl", revision)),
                      std::back_inserter(vectors));
  }
  for (const json& vector : vectors) {
    const std::string text = vector["packet"];
    std::vector<uint8_t> bytes(text.size() / 2);
    ASSERT_TRUE(parse_hex(text, bytes));
    Segment segment;
    ASSERT_EQ(parse_segment({bytes.data(), static_cast<uint32_t>(bytes.size())}, segment), ParseStatus::kOk);
    Handshake handshake{};
    ASSERT_TRUE(validate_completion(get_live_keys(vector), segment, handshake)) << vector["name"];
    EXPECT_EQ(convert_to_options(handshake), vector["options"]) << vector["name"];
  }
}

class PacketVectorsTest : public testing::TestWithParam<InstructionSet> {
 protected:
  PacketView load_packet(const json& vector) {
    const std::string text = vector["packet"];
    const std::span bytes = std::span(buffer_).first(text.size() / 2);
    EXPECT_TRUE(parse_hex(text, bytes));
    return {bytes.data(), static_cast<uint32_t>(bytes.size())};
  }

  std::array<uint8_t, kPacketReadSize> buffer_{};
  Filter filter_{kVectorServices, make_filter_state(), GetParam()};
};

TEST_P(PacketVectorsTest, SynAcksMatchInEveryLane) {
  for (const json& vector : read_vectors("syn")) {
    const BatchResult& result =
        filter_.process_batch(std::vector(kCopyCount, load_packet(vector)), get_live_keys(vector));
    for (uint32_t index = 0; index < kCopyCount; ++index) {
      const PacketView reply = result.get_reply(index);
      const bool is_answered = result.outcomes[index] == Outcome::kSynAnswered;
      ASSERT_EQ(is_answered ? json(format_hex({reply.data, reply.size})) : json(), vector["syn_ack"])
          << vector["name"] << ", index " << index;
    }
  }
}

TEST_P(PacketVectorsTest, CompletionsMatch) {
  const Responder responder(kVectorServices, GetParam());
  for (const json& vector : read_vectors("completion")) {
    SCOPED_TRACE(vector["name"].get<std::string>());
    const PacketView packet = load_packet(vector);
    const LiveKeys keys = get_live_keys(vector);
    const bool is_valid = !vector["options"].is_null();
    const std::vector packets(kCopyCount, packet);
    const BatchResult& result = filter_.process_batch(packets, keys);
    EXPECT_EQ(responder.count_completions(packets, result, keys).valid, is_valid ? kCopyCount : 0);

    Segment segment;
    ASSERT_EQ(parse_segment(packet, segment), ParseStatus::kOk);
    if (!segment.is_completion_candidate()) continue;
    Handshake handshake{};
    EXPECT_EQ(validate_completion(keys, segment, handshake) ? convert_to_options(handshake) : json(),
              vector["options"]);
    EXPECT_EQ(responder.search_cookie(keys, segment, -100, 0), is_valid);
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, PacketVectorsTest,
                         testing::ValuesIn(get_supported_instruction_sets()),
                         [](const auto& test) { return std::string(get_name(test.param)); });

}  // namespace
}  // namespace syntick::test
