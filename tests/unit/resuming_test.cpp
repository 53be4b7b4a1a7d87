#include "protocol/resuming.hpp"

#include <gtest/gtest.h>

#include "known_issue.hpp"
#include "protocol/launches.hpp"

namespace bw {
namespace {

using enum Course;

constexpr Hash fingerprint{1, 2};
constexpr RunId run{7};

Record placed() {
  Record record{.version = 2, .fingerprint = fingerprint, .view = std::make_shared<View>()};
  record.run = run;
  record.launch = LaunchId();
  return record;
}

Record committed(Record record = placed()) {
  ++record.version;
  record.commit = std::make_shared<Commit>();
  record.lineage.add_save(1);
  return record;
}

Record set_aside(Record record) {
  record.set_aside.commits = {std::exchange(record.commit, nullptr)};
  return record;
}

Record ended(OutcomeKind kind, Record record) {
  ++record.version;
  record.outcome = Outcome{kind};
  if (record.is_done()) record.lineage.add_save(1);
  return record;
}

Record finished() { return ended(OutcomeKind::done, committed()); }

Record started_over(Record record) {
  ++record.version;
  begin_new_launch(record, 1);
  return record;
}

// A machine that has seen all of that history, and is resumed now.
LaunchFacts resume_after(const Record& record) {
  return {.fingerprint = fingerprint,
          .ticket = draw_ticket({.record = &record}),
          .is_resume = true,
          .is_node = true,
          .record = record,
          .copy = record,
          .shown = record,
          .stores = {{run}}};
}

TEST(Resuming, SavedWorkGoesOnlyToItsOwnLaunchOrToOneThatIsTrusted) {
  struct Row {
    const char* history;
    Record record;
    Course of_stranger, of_trusted, of_same_command;  // the last is a stranger's too
  };
  const std::vector<Row> table = {
      {"killed before a commit", placed(), start, start, start},
      {"killed", committed(), needs_word, go_on, needs_word},
      {"killed with its commit set aside", set_aside(committed()), needs_word, start, needs_word},
      {"killed after --from-start", started_over(committed()), start, start, start},
      {"finished", finished(), needs_word, reuse, needs_word},
      {"finished without a commit", ended(OutcomeKind::done, placed()), needs_word, reuse,
       needs_word},
      {"failed", ended(OutcomeKind::failed, committed()), needs_word, retry, report_failure},
      {"met an outage", ended(OutcomeKind::outage, committed()), needs_word, retry, needs_word},
      {"failed before a commit", ended(OutcomeKind::bad_input, placed()), retry, retry,
       report_failure},
  };
  for (const Row& row : table) {
    for (const bool is_node : {false, true}) {
      SCOPED_TRACE(row.history);
      const auto course_if = [&](const std::function<void(LaunchFacts&)>& change) {
        LaunchFacts facts = resume_after(row.record);
        facts.is_node = is_node;
        change(facts);
        return decide_course(facts);
      };
      EXPECT_EQ(course_if([](auto&) {}), row.of_stranger);
      EXPECT_EQ(course_if([](auto& facts) { facts.is_resume = false; }), row.of_same_command);
      EXPECT_EQ(course_if([](auto& facts) { facts.from_start = true; }), row.of_stranger);
      for (const Ticket& ticket :
           {Ticket(), draw_ticket_on_word({.record = &row.record}), Ticket{LaunchId(9), 0, true}}) {
        EXPECT_EQ(course_if([&](auto& facts) { facts.ticket = ticket; }), row.of_trusted);
        const auto edit_script = [&](LaunchFacts& facts) {
          facts.ticket = ticket;
          facts.fingerprint = {3, 4};
        };
        EXPECT_EQ(course_if(edit_script), other_job);
      }
    }
  }
}

TEST(Resuming, AStrangerMayJoinAJobThatOthersAreRunning) {
  LaunchFacts facts = resume_after(committed());
  facts.is_run_by_others = true;
  EXPECT_EQ(decide_course(facts), go_on);
}

TEST(Resuming, ALauncherThatRunsAgainPassesTheGateButClearsNoFailure) {
  for (const auto& [record, course] :
       {std::pair(committed(), go_on), {ended(OutcomeKind::failed, committed()), report_failure}}) {
    LaunchFacts facts = resume_after(record);
    facts.runs_again = true;
    EXPECT_EQ(decide_course(facts), course);
  }
}

TEST(Resuming, ARestoredLedgerThatLacksOnlyARecoveryIsAccepted) {
  Record recovered = committed();
  ++recovered.version;
  LaunchFacts facts = resume_after(recovered);
  facts.ticket = Ticket();
  ASSERT_EQ(decide_course(facts), go_on);
  facts.record = committed();
  known_issue("a-restored-ledger-with-the-last-commit-is-refused",
              [&] { EXPECT_EQ(decide_course(facts), go_on); });
}

TEST(Resuming, ALedgerThatHasGoneBackIsRefusedUnlessTheUserDropsTheWork) {
  Record other_run = placed();
  other_run.run = RunId(8);
  struct Row {
    const char* history;
    std::optional<Record> seen, ledger;
    bool was_delivered;
    Course of_resume, of_same_command;
  };
  const std::vector<Row> table = {
      {"went on elsewhere", committed(), committed(committed()), false, go_on, go_on},
      {"not mounted", committed(), {}, false, ledger_lacks_seen_save, ledger_lacks_seen_save},
      {"not mounted, after an outage with only a commit that is set aside",
       ended(OutcomeKind::outage, set_aside(committed())),
       {},
       false,
       ledger_lacks_seen_save,
       ledger_lacks_seen_save},
      {"restored", committed(committed()), committed(), false, ledger_lacks_seen_save,
       ledger_lacks_seen_save},
      {"lacks the end", finished(), committed(), true, ledger_lacks_seen_save,
       ledger_lacks_seen_save},
      {"emptied after delivery", finished(), {}, true, ledger_lacks_seen_save, start},
      {"emptied before delivery",
       finished(),
       {},
       false,
       ledger_lacks_seen_save,
       stores_hold_another_run},
      {"emptied, and the copy lost",
       {},
       {},
       false,
       stores_hold_another_run,
       stores_hold_another_run},
      {"emptied after an early failure",
       ended(OutcomeKind::failed, placed()),
       {},
       false,
       start,
       start},
      {"another run", committed(), other_run, false, stores_hold_another_run,
       stores_hold_another_run},
      {"another run after a failure", ended(OutcomeKind::failed, committed()), other_run, false,
       stores_hold_another_run, stores_hold_another_run},
      {"another run after delivery", finished(), other_run, true, start, start},
  };
  for (const Row& row : table) {
    SCOPED_TRACE(row.history);
    LaunchFacts facts = resume_after(placed());
    facts.ticket.is_trusted = true;
    facts.record = row.ledger;
    facts.copy = facts.shown = row.seen;
    facts.was_copy_delivered = row.was_delivered;
    EXPECT_EQ(decide_course(facts), row.of_resume);
    facts.is_resume = false;
    EXPECT_EQ(decide_course(facts), row.of_same_command);
    facts.from_start = true;
    if (facts.record) facts.record = started_over(*facts.record);
    EXPECT_EQ(decide_course(facts), start);
  }
}

TEST(Resuming, OneMarkInAnyStoreIsEnoughToRefuseALedger) {
  LaunchFacts facts = resume_after(placed());
  facts.stores.push_back({run, /*is_marked_beyond=*/true});
  EXPECT_EQ(decide_course(facts), ledger_lacks_marked_save);
}

}  // namespace
}  // namespace bw
