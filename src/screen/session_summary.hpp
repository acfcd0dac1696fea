// A Bloom filter of the session table, at a sixteenth of its size. It rules out over 90% of the forged
// segments with one word, where the table would cost two cache misses. One thread writes it, and any may read
// it.
#pragma once

#include <span>

#include "bpf/shared_word.hpp"
#include "directory/table.hpp"

namespace syntick {

// It has one word for each bucket. An entry's word depends only on its page and its tag, which a move to its
// other bucket keeps.
struct SessionSummary {
  using Words = std::span<SharedWord<uint32_t>>;

  // `Word` is uint32_t or a vector of them. `high_half` is that of a fingerprint or of an entry.
  template <class Word>
  static SYNTICK_INLINE Word select_word(Word bucket_index, Word high_half) {
    return (bucket_index & ~(directory::kBucketsPerPage - 1)) | (high_half >> 8) % directory::kBucketsPerPage;
  }
  template <class Word>
  static SYNTICK_INLINE Word select_bits(Word high_half) {
    const auto one = broadcast<Word>(1U);
    return one << (high_half >> 27) | one << (high_half >> 22) % 32 | one << (high_half >> 17) % 32;
  }

  // Precedes the entry's store.
  static void add_fingerprint(Words words, uint64_t fingerprint) {
    SharedWord<uint32_t>& word =
        words[select_word<uint32_t>(fingerprint & (words.size() - 1), fingerprint >> 32)];
    word.store(word.load() | select_bits<uint32_t>(fingerprint >> 32));
  }

  // Clears the bits of the removed entries, and never one of an entry that remains.
  static void rebuild_page(Words words, std::span<const directory::Bucket> buckets, size_t page_index) {
    const size_t first = page_index * directory::kBucketsPerPage;
    uint32_t page_words[directory::kBucketsPerPage]{};
    for (const directory::Bucket& bucket : buckets.subspan(first, directory::kBucketsPerPage)) {
      for (const directory::Entry entry : bucket.entries)
        page_words[select_word<uint32_t>(0, entry >> 32)] |=
            entry == 0 ? 0 : select_bits<uint32_t>(entry >> 32);
    }
    for (size_t index = 0; index < directory::kBucketsPerPage; ++index) {
      if (words[first + index].load() != page_words[index]) words[first + index].store(page_words[index]);
    }
  }
};

}  // namespace syntick
