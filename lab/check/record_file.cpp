#include "lab/check/record_file.hpp"

#include <random>

#include "fleet/base/error.hpp"

namespace hover::lab {

std::ofstream create_record_file(const std::filesystem::path& folder, std::string_view name) {
  std::random_device random;
  const auto path = folder / fmt::format("{:08x}{:08x}.{}", random(), random(), name);
  std::ofstream file(path, std::ios::binary);
  if (!file) throw Error("cannot create {}: make sure that its folder exists and has room", path.string());
  file.exceptions(std::ios::failbit | std::ios::badbit);
  return file;
}

std::vector<std::filesystem::path> record_files(const std::filesystem::path& folder, std::string_view name) {
  const auto extension = fmt::format(".{}", name);
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace hover::lab
