// What the store keeps. The store orders, copies and recovers bytes, and only this interface knows what they mean.
#pragma once

#include "fleet/base/codec.hpp"

namespace hover {

// One controller's copy: a result of Contents::whole(), which may be empty, and then the edits that followed it.
using CopyParts = std::vector<Bytes>;

// Whether a recovery may have missed an acknowledged change.
enum class Doubt : uint8_t {
  none,      // A majority of the copies were sure to be current.
  possible,  // A majority had data, but all could have been old. A power cut looks like this.
  likely,    // Most were lost.
};

class Contents {
 public:
  virtual ~Contents() = default;

  // These two are told only of what is committed, which means synced on a majority's disks.
  // Takes the result of whole() or join() in place of everything. No bytes stand for an empty store.
  virtual void replace(ByteView whole) = 0;
  // `mine` says that this is the edit that this controller proposed last.
  virtual void apply(ByteView edit, bool mine) = 0;

  // Gives no bytes while the store is empty.
  [[nodiscard]] virtual Bytes whole() const = 0;
  // What a new cluster begins with. The first copy is the store's latest. The others, if any, are from controllers that
  // missed a recovery: the first usually covers them, and whatever it does not cover has turned up late.
  [[nodiscard]] virtual Bytes join(std::span<const CopyParts> copies, Doubt doubt) const = 0;
};

}  // namespace hover
