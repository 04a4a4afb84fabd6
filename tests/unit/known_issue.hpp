// The mark of a unit test whose bug is still open, as known_issue() is for tests/finds.
#pragma once

#include <gtest/gtest-spi.h>

// `expectation` is one EXPECT of the right behaviour, and must fail. So the fix of the bug has to remove the mark.
// `kind` is the heading under which docs/known-issues.md lists the bug.
#define KNOWN_ISSUE(kind, expectation)                  \
  ::testing::Test::RecordProperty("known_issue", kind); \
  EXPECT_NONFATAL_FAILURE(expectation, "")
