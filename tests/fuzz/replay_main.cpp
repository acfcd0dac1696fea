// Runs a fuzz target once on each file of the given directories, without libFuzzer.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <vector>

#include "fuzz/fuzzer.hpp"

int main(int argument_count, char** arguments) {
  size_t input_count = 0;
  for (int index = 1; index < argument_count; ++index) {
    for (const auto& entry : std::filesystem::directory_iterator(arguments[index])) {
      std::cerr << entry.path().string() << "\n";
      std::vector<uint8_t> input(entry.file_size());
      std::ifstream(entry.path(), std::ios::binary)
          .read(reinterpret_cast<char*>(input.data()), std::ssize(input));
      LLVMFuzzerTestOneInput(input.data(), input.size());
      ++input_count;
    }
  }
  syntick::test::check_property(input_count != 0, "the corpus has at least one input");
}
