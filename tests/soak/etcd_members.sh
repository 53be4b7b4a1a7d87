#!/bin/bash
# Kills etcd members while one of them is being replaced, with a hundred seeds, eight at a time.
cd "$(dirname "$0")/../.." || exit
seq "${ETCD_SEEDS:-100}" | xargs -P 8 -I {} build/bin/unit_tests --gtest_brief=1 --gtest_shuffle \
  --gtest_random_seed={} --gtest_filter=Etcd.ForgetsNothingWhenMembersDieDuringAReplacement
