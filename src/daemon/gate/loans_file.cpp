#include "daemon/gate/loans_file.hpp"

namespace hover {

Mapping LoansFile::map_new() const {
  remove(new_path_);
  return {new_path_, LoanTable::size_for(capacity_)};
}

void LoansFile::inherit(const Gate& gate) const {
  const size_t size = LoanTable::size_for(capacity_);
  if (exists(path_) && file_size(path_) == size) gate.refresh_records({Mapping(path_, size).bytes().data(), capacity_});
  remove(path_);
  if (exists(new_path_)) rename(new_path_, path_);
}

}  // namespace hover
