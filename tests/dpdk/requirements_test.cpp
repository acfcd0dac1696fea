#include "filter/dpdk/requirements.hpp"

#include <unistd.h>

#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace syntick {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr const char* kAddress = "0000:01:00.0";

// A directory with the parts of /sys and /dev that the checks read.
class DpdkRequirements : public testing::Test {
 protected:
  ~DpdkRequirements() override { std::filesystem::remove_all(root_); }

  void write_text(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  void set_device_link(const std::string& name, const std::string& target) const {
    std::filesystem::create_directories(device_);
    std::filesystem::remove(device_ / name);
    std::filesystem::create_symlink("../../" + target, device_ / name);
  }

  const std::filesystem::path root_ = testing::TempDir() + "/dpdk-requirements-" + std::to_string(getpid());
  const std::filesystem::path device_ = root_ / "sys/bus/pci/devices" / kAddress;
};

TEST_F(DpdkRequirements, EachMissingStepOfACardsSetupIsNamed) {
  EXPECT_THAT(find_card_problem(kAddress, root_), Optional(HasSubstr("no PCI device 0000:01:00.0")));
  set_device_link("driver", "drivers/ice");
  EXPECT_THAT(find_card_problem(kAddress, root_), Optional(HasSubstr("intel_iommu=on")));
  set_device_link("iommu_group", "iommu_groups/17");
  EXPECT_THAT(find_card_problem(kAddress, root_), Optional(HasSubstr("bound to ice, not to vfio-pci; run")));
  set_device_link("driver", "drivers/vfio-pci");
  EXPECT_THAT(find_card_problem(kAddress, root_), Optional(HasSubstr("cannot open /dev/vfio/17")));
  write_text("dev/vfio/17", "");
  EXPECT_EQ(find_card_problem(kAddress, root_), std::nullopt);
}

TEST_F(DpdkRequirements, AMellanoxCardKeepsItsDriver) {
  set_device_link("driver", "drivers/mlx5_core");
  EXPECT_EQ(find_card_problem(kAddress, root_), std::nullopt);
}

TEST_F(DpdkRequirements, HugepagesOfBothSizesCount) {
  constexpr uint64_t kSize = uint64_t{1025} << 20;
  EXPECT_THAT(find_hugepage_problem(kSize, root_), Optional(HasSubstr("--reserve 1026M")));
  write_text("sys/kernel/mm/hugepages/hugepages-1048576kB/nr_hugepages", "1\n");
  EXPECT_THAT(find_hugepage_problem(kSize, root_), Optional(HasSubstr("1024 MiB are reserved")));
  write_text("sys/kernel/mm/hugepages/hugepages-2048kB/nr_hugepages", "1\n");
  EXPECT_EQ(find_hugepage_problem(kSize, root_), std::nullopt);
}

}  // namespace
}  // namespace syntick
