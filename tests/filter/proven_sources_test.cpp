#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fmt/core.h>

#include "base/endpoint.hpp"
#include "base/file_descriptor.hpp"
#include "filter/policy.hpp"
#include "filter/source_file.hpp"
#include "filter/source_rows.hpp"
#include "support/input_error.hpp"

namespace syntick::test {
namespace {

using enum SourceClass;

class ProvenSourcesTest : public testing::Test {
 protected:
  SourceClass classify_syn(const Address& source) {
    return sources_.classify_syn(ProvenSources::get_source_key(source), sources_.hash_source(source),
                                 now_ns_);
  }
  SourceClass classify_syn(std::string_view source) { return classify_syn(parse_address(source)); }

  void load_text(std::string_view text) {
    const FileDescriptor file(memfd_create("sources", MFD_CLOEXEC));
    ASSERT_EQ(write(file.get(), text.data(), text.size()), text.size());
    load_source_file(fmt::format("/proc/self/fd/{}", file.get()), sources_);
  }

  std::shared_ptr<FilterState> state_ = make_filter_state({}, true);
  ProvenSources& sources_ = state_->sources;
  uint64_t now_ns_ = 0;
};

TEST_F(ProvenSourcesTest, ClassFallsWithTheRateAndCompletionsDoNotRestoreIt) {
  const Address source = parse_address("198.18.0.1");
  EXPECT_EQ(classify_syn(source), kUnproven);
  for (int period = 0; period < 3; ++period, now_ns_ += 134'300'000) {
    for (uint32_t count = 0; count < 600; ++count) {
      sources_.insert_source(sources_.hash_source(source));
      ASSERT_EQ(classify_syn(source), count == 0 ? kProven : count < 511 ? kKnown : kUnproven) << count;
    }
  }
}

TEST_F(ProvenSourcesTest, FullBucketEvictsTheOldestCompletion) {
  const auto make_hash = [](uint64_t number) { return number << 24 | 7; };
  for (uint64_t number = 1; number <= ProvenSources::kBucketSize; ++number)
    sources_.insert_source(make_hash(number));
  sources_.insert_source(make_hash(1));
  sources_.insert_source(make_hash(17));
  for (uint64_t number = 1; number <= 18; ++number) {
    EXPECT_EQ(sources_.classify_syn({}, make_hash(number), 0),
              number == 2 || number == 18 ? kUnproven : kProven)
        << number;
  }
}

TEST_F(ProvenSourcesTest, HoldsFourMillionConsecutiveAddresses) {
  constexpr uint32_t kCount = 4'000'000;
  const auto make_address = [](uint32_t index) {
    return Address{{0, 0, Address::kIpv4Marker, to_wire(0xf0000000 + index)}};
  };
  for (uint32_t index = 0; index < kCount; ++index)
    sources_.insert_source(sources_.hash_source(make_address(index)));
  uint32_t lost_count = 0;
  uint32_t false_count = 0;
  for (uint32_t index = 0; index < kCount; index += 10) {
    lost_count += classify_syn(make_address(index)) == kUnproven;
    false_count += classify_syn(make_address(kCount + index)) != kUnproven;
  }
  EXPECT_LE(lost_count, 10);
  EXPECT_LE(false_count, 40);
}

TEST_F(ProvenSourcesTest, FileHasAddressesAndPrefixesOfBothFamilies) {
  load_text(
      "\ufeff# players\r\n198.18.0.1\r\n\r\n  198.18.1.64/26\t# an office\n240.0.0.0/5\r198.19.7.0/24\n"
      "2001:db8:1:2::3\n2001:db8:100::/40");
  for (const char* source :
       {"198.18.0.1", "198.18.1.64", "198.18.1.127", "2001:db8:1:ffff::", "2001:db8:1ff::1"})
    EXPECT_EQ(classify_syn(source), kProven) << source;
  for (const char* source : {"240.0.0.1", "247.255.255.255", "198.19.7.200"})
    EXPECT_EQ(classify_syn(source), kKnown) << source;
  for (const char* source :
       {"198.18.0.2", "198.18.1.128", "248.0.0.0", "198.19.8.0", "2001:db8:2::", "2001:db8:200::"})
    EXPECT_EQ(classify_syn(source), kUnproven) << source;
  load_text("2001:db8::/32");
  EXPECT_EQ(classify_syn("2001:db8:2::"), kKnown);
}

void expect_two_sources(std::string_view text) {
  std::vector<std::string> prefixes;
  for (SourceRowReader reader(text); reader.has_rows();) {
    if (const std::optional<Prefix> prefix = reader.read_row()) prefixes.push_back(format_prefix(*prefix));
  }
  EXPECT_THAT(prefixes, testing::ElementsAre("198.19.0.7/32", "2001:db8:3::1/128")) << text;
}

TEST_F(ProvenSourcesTest, ExportsReadLikeThePlainList) {
  for (const std::string_view text :
       {"client_ip\n198.19.0.7\n2001:db8:3::1\n", "\"client ip\"\r\n\"198.19.0.7\"\r\n'2001:db8:3::1',\r\n",
        "198.19.0.7:50123\n[2001:db8:3::1]:443", "::ffff:198.19.0.7\n[2001:db8:3::1]",
        "\ufeffip\r\n198.19.0.7\r\n\ufeffip\r\n2001:db8:3::1\r\n",
        "Logins, January\n\nday;ip\n08.01.2027 12:30:05;198.19.0.7\n;\n;2001:db8:3::1",
        "note;ip\n\"a \"\"b\"\";\n192.0.2.9\";198.19.0.7\n;2001:db8:3::1",
        " id | ip\n----+----\n  1 | 198.19.0.7/32\n  2 | 2001:db8:3::1/128\n(2 rows)\n",
        "     12 198.19.0.7\n      3\t2001:db8:3::1\u00a0\n"}) {
    expect_two_sources(text);
  }
}

TEST_F(ProvenSourcesTest, QuotesInNamesHideNoRow) {
  expect_two_sources("ip\tname\n198.19.0.7\t\"Ace\n2001:db8:3::1\tTall6ft2\"\n");
  expect_two_sources("\"Ace\t198.19.0.7\n6ft2\"\t2001:db8:3::1\n");
  expect_two_sources("\"Ace\t198.19.0.7\t6ft2\"\nBo\t2001:db8:3::1\t\n");
  expect_two_sources("| \"Ace | 198.19.0.7 |\n| 6ft2\" | 2001:db8:3::1 |\n");
  expect_two_sources("198.19.0.7,\"Ace\n2001:db8:3::1,Bo\n");
  expect_two_sources("\"198.19.0.7\"\t\"was\nat 192.0.2.9 once\"\n\"2001:db8:3::1\"\t\"\"\n");
}

TEST_F(ProvenSourcesTest, NullAddressesAreSkipped) {
  for (const char* null : {"NULL", "\\N", "", "\"\""}) {
    std::string null_rows;
    for (int index = 0; index < 20; ++index) null_rows += fmt::format("12:30:{},{},Bo\n", index, null);
    expect_two_sources(
        fmt::format("time,ip,name\n{0}12:31:00,198.19.0.7,Al\n{0}12:32:00,2001:db8:3::1,\n", null_rows));
    expect_two_sources(fmt::format("{0}\n198.19.0.7\n{0}\n2001:db8:3::1\n", null));
  }
  expect_two_sources("ipv4,ipv6\n198.19.0.7,NULL\nNULL,NULL\nNULL,2001:db8:3::1\n");
}

TEST_F(ProvenSourcesTest, VersionNumbersAreNoSources) {
  expect_two_sources("ClientVersion,ip\n1.4.0.1,NULL\n1.4.0.2,198.19.0.7\n1.4.0.3,\n1.4.0.4,2001:db8:3::1\n");
  expect_two_sources("10.0.19045.1\t198.19.0.7\n10.0.19045.1\t\\N\n10.0.22631.2\t2001:db8:3::1\n");
  expect_two_sources("Release 7, logins\nip,os\n198.19.0.7,10.0.19045.1\n2001:db8:3::1,...\n");
}

TEST_F(ProvenSourcesTest, NumberSignStartsACommentButAlsoAName) {
  expect_two_sources("name,ip\n#1fan,198.19.0.7\nAce #2,2001:db8:3::1\n");
  expect_two_sources("ip\tname\n#192.0.2.9\tAl\n# was\t192.0.2.9\n198.19.0.7\t#1\n2001:db8:3::1\tBo\n");
  expect_two_sources("#old, 192.0.2.9\n198.19.0.7 # was 192.0.2.9, once\nAce #2 2001:db8:3::1\n");
}

TEST_F(ProvenSourcesTest, DatabaseClientsFootersAreSkipped) {
  for (const char* footer : {"3 rows in set (0.00 sec)", "3 rows in set, 1 warning (0.01 sec)",
                             "(3 rows affected)", "3 rows selected."}) {
    expect_two_sources(fmt::format(
        "+---+---+\n| id | ip |\n+---+---+\n| 1 | 198.19.0.7 |\n| 2 | NULL |\n| 3 | 2001:db8:3::1 |\n"
        "+---+---+\n{}\n",
        footer));
  }
}

TEST_F(ProvenSourcesTest, MistypedAndAmbiguousRowsAreNotSkipped) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"198.19.0\n198.19.0.7", ":1: expected an IP address"},
           {"198.19.O.7\n198.19.0.7", ":1: expected an IP address"},
           {"ip\n198.19.0.7\nlocalhost", ":3: expected an IP address"},
           {"198.19.0.7:http", ":1: expected an IP address"},
           {"client,server\n198.19.0.7,192.0.2.1", ":2: has the addresses 198.19.0.7 and 192.0.2.1"},
           {"198.19.0.7,1.4.0.2", ":1: has the addresses 198.19.0.7 and 1.4.0.2"},
           {"ip,name\n198.19.0.7,\"Ace\n198.19.0.8,Bo\n198.19.0.9,6ft2\"",
            ":2: a quote on this line ends on line 4"},
           {"198.19.0.7 \"Ace\n198.19.0.8 6ft2\"", ":1: a quote on this line ends on line 2"},
           {"198.19.0.7,Al\n198.19.0,NULL", ":2: expected an IP address"},
           {"198.19.0.7,Al\n198.19.0.256,NULL", ":2: expected an IP address"},
           {"user\nname", "no IP address"}}) {
    EXPECT_THAT(get_input_error([&, &contents = text] { load_text(contents); }), testing::HasSubstr(message));
  }
}

TEST_F(ProvenSourcesTest, LimitCountsDistinctSources) {
  std::string repeated_rows, distinct_rows;
  for (uint32_t index = 0; index < 300; ++index) {
    repeated_rows += "2001:db8::/33\n";
    distinct_rows += fmt::format("2001:{:x}::/33\n", index);
  }
  load_text(repeated_rows + "2001:db8:8000::1\n2001:db8:8000::2\n198.18.0.1\n");
  for (const char* source : {"2001:db8:7fff::1", "2001:db8:8000::9", "198.18.0.1"})
    EXPECT_EQ(classify_syn(source), kProven) << source;
  EXPECT_THAT(get_input_error([&] { load_text(distinct_rows); }), testing::HasSubstr("the file exceeds"));
}

TEST_F(ProvenSourcesTest, MappedAddressMayHaveAPrefixLength) {
  load_text("::ffff:198.18.0.1/128\n::ffff:198.18.1.0/126\n::ffff:198.18.2.1/32\n");
  for (const char* source : {"198.18.0.1", "198.18.1.3", "198.18.2.1"})
    EXPECT_EQ(classify_syn(source), kProven) << source;
  EXPECT_EQ(classify_syn("198.18.1.4"), kUnproven);
  EXPECT_THAT(get_input_error([&] { load_text("::ffff:198.18.0.0/64"); }), testing::HasSubstr("96 to 128"));
}

TEST_F(ProvenSourcesTest, FileWithBadLinesNamesThemAndLoadsNothing) {
  const std::string message =
      get_input_error([&] { load_text("198.18.0.1\r\n198.18.0.256\r\n\r\n198.18.0.1/24\r\n"); });
  EXPECT_NE(message.find(":2: expected an IP address"), std::string::npos);
  EXPECT_NE(message.find(":4: prefix \"198.18.0.1/24\" has host bits set"), std::string::npos);
  EXPECT_EQ(classify_syn("198.18.0.1"), kUnproven);
  EXPECT_NE(get_input_error([&] { load_text("::/0"); }).find(":1: the file exceeds"), std::string::npos);
  EXPECT_NE(get_input_error([&] {
              load_text(
                  {"1\0"
                   "9\0",
                   4});
            }).find("UTF-8"),
            std::string::npos);
}

}  // namespace
}  // namespace syntick::test
