// Sums numbers that are sensitive to bracketing, by each kind of merge, and reports every bit.
// test_merges.py computes the same.
//
//   merge_job BLOCKS LENGTH STEP    the order is every STEP-th block, round and round

#include <blockwork/blockwork.hpp>
#include <cmath>

namespace {

using Numbers = std::vector<double>;

struct State {
  Numbers share;
  Numbers before;
  Numbers mail;
};

double term(std::uint64_t block, std::uint64_t element) {
  const std::uint64_t word = (block * 1009 + element + 1) * 0x9E3779B97F4A7C15;
  return std::ldexp(static_cast<double>(static_cast<std::int64_t>(word) >> 11),
                    static_cast<int>((word >> 20) % 12));
}

std::string bits_of(const Numbers& numbers) {
  std::string text;
  for (const double number : numbers) {
    text += std::to_string(std::bit_cast<std::uint64_t>(number)) + " ";
  }
  return text;
}

// To a neighbor, to a far block, and twice to block 0.
void post(State& /*state*/, bw::RoutedOutbox<double>& outbox, const bw::Block& block) {
  const std::uint32_t id = block.id().value;
  double serial = 0;
  for (const std::uint32_t to : {id + 1, 0U, id * id + 5, 0U}) {
    outbox.send(bw::BlockId(to % block.decomposition().block_count()), ++serial);
  }
}

void open_mail(State& state, const bw::Inbox<double>& inbox) {
  for (const auto [from, serial] : inbox) state.mail.push_back(from.value * 10 + serial);
  state.mail.push_back(0);
}

void append(Numbers& earlier, const Numbers& later) {
  earlier.insert(earlier.end(), later.begin(), later.end());
}

}  // namespace

int main(int argc, char** argv) {
  const std::int64_t blocks = std::stol(argv[1]);
  const std::size_t length = std::stoul(argv[2]);
  bw::Job<State> job(argc, argv, {.blocks = {blocks}});
  std::vector<bw::BlockId> order;
  for (std::int64_t place = 1; place <= blocks; ++place) {
    order.emplace_back(place * std::stol(argv[3]) % blocks);
  }
  job.order(order);
  job.load([] { return State{}; }, bw::Rereadable{});

  const auto value_of = [](State&, const bw::Block& block) { return term(block.id().value, 0); };
  const auto fill = [](State&, std::span<double> array, const bw::Block& block) {
    for (std::size_t i = 0; i < array.size(); ++i) array[i] = term(block.id().value, i);
  };
  const auto keep = [](State& state, std::size_t first, std::span<const double> share) {
    state.share = {static_cast<double>(first)};
    state.share.insert(state.share.end(), share.begin(), share.end());
  };
  const bw::MergeHints split{.split = bw::Split::always};

  std::map<std::string, bw::Merged<Numbers>> lists;
  lists["split"] = job.merge_arrays<double>(length, fill, std::plus(), {}, split);
  job.scatter_arrays<double>(length, fill, std::plus(), keep, split);
  const auto total = job.scan(value_of, 0.1, std::plus(),
                              [](State& state, double before) { state.before = {before}; });
  job.redistribute<double>(post, open_mail, 4);
  const auto sum = job.merge(value_of, std::plus());
  lists["array"] = job.merge_arrays<double>(length, fill, std::plus());
  lists["spread"] = job.merge([](State& state) { return state.share; }, append);
  lists["scan"] = job.merge([](State& state) { return state.before; }, append);
  lists["mail"] = job.merge([](State& state) { return state.mail; }, append);
  const auto gathered = job.gather([](State&, const bw::Block& block) {
    return Numbers(block.id().value % 3, term(block.id().value, 0));
  });
  bw::detail::plan_of(job).gather_reads_merges = false;  // so that it overlaps with the last merge

  job.name("merge job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    result.notes["sums"] = bits_of({result.get(sum), result.get(total)});
    result.notes["gathered"] = bits_of(result.get(gathered));
    for (const auto& [name, list] : lists) result.notes[name] = bits_of(result.get(list));
  });
}
