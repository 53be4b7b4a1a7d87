#include <gtest/gtest.h>

#include <blockwork/io/calendar.hpp>
#include <cmath>

namespace bw {
namespace {

// The expected dates are those of cftime.num2date.
TEST(Calendar, KnowsEveryCalendarOfCF) {
  EXPECT_EQ(format_date(25255, "days since 1950-01-01 00:00:00", "gregorian"),
            "2019-02-23T00:00:00");
  EXPECT_EQ(format_date(59.25, "days since 2000-01-01", ""), "2000-02-29T06:00:00");
  EXPECT_EQ(format_date(59, "days since 1900-1-1", "standard"), "1900-03-01T00:00:00");
  EXPECT_EQ(format_date(59, "days since 1900-1-1", "julian"), "1900-02-29T00:00:00");
  EXPECT_EQ(format_date(17522904, "hours since 1-1-1 00:00:0.0", "standard"),
            "2000-01-01T00:00:00");
  EXPECT_EQ(format_date(17522904, "hours since 1-1-1", "proleptic_gregorian"),
            "2000-01-03T00:00:00");
  EXPECT_EQ(format_date(1, "days since 1582-10-04", "standard"), "1582-10-15T00:00:00");
  EXPECT_EQ(format_date(-1, "days since 1582-10-15", "standard"), "1582-10-04T00:00:00");
  EXPECT_EQ(format_date(12, "days since 1582-10-04", "standard"), "1582-10-26T00:00:00");
  EXPECT_EQ(format_date(-59051376000, "seconds since 1900-01-01 00:00:00", "360_day"),
            "0001-06-26T00:00:00");
  EXPECT_EQ(format_date(59, "days since 0001-01-01", "360_day"), "0001-02-30T00:00:00");
  EXPECT_EQ(format_date(14, "months since 1960-01-01", "360_day"), "1961-03-01T00:00:00");
  EXPECT_EQ(format_date(114975, "days since 0000-01-01 00:00:00", "noleap"), "0315-01-01T00:00:00");
  EXPECT_EQ(format_date(59, "days since 2001-01-01", "all_leap"), "2001-02-29T00:00:00");
  EXPECT_EQ(format_date(90, "minutes since 1999-12-31T23:00:00Z", "standard"),
            "2000-01-01T00:30:00");
  EXPECT_EQ(format_date(0, "hours since 1992-10-8 15:15:42 -06:00", "standard"),
            "1992-10-08T21:15:42");
}

std::optional<std::string> respelled_date(double value, std::string units,
                                          std::string calendar = "") {
  respell_times(units, calendar);
  return format_date(value, units, calendar);
}

TEST(Calendar, KnowsTheEpochsOfModels) {
  for (const char* units :
       {"days since 1980", "days since 1980-01", "days since 19800101",
        "days since 19800101T000000Z", "days since 1980/01/01 00:00", "days since 1980.1.1",
        "DAYS since 01-JAN-1980 00:00:00", "days since 1 Jan 1980",
        "days since 1980-01-01_00:00:00", "days after 1980-01-01",
        "days since 1980-01-01 01:00:00 UTC+1", "days since 1980-01-01 00:00:00 (UTC)",
        "Julian days since 1980-01-01"}) {
    EXPECT_EQ(respelled_date(59, units), "1980-02-29T00:00:00") << units;
  }
  EXPECT_EQ(respelled_date(2000, "ms since 1980-01-01"), "1980-01-01T00:00:02");
  for (const char* units :
       {"days since 01-01-1980", "days since 01/02/80", "days since 198001", "years since 1980"})
    EXPECT_FALSE(respelled_date(1, units)) << units;
}

TEST(Calendar, KnowsTheCalendarsOfModels) {
  for (const char* calendar : {"THIRTY_DAY_MONTHS", "360.0 days in every year", "360d", "360"})
    EXPECT_EQ(respelled_date(59, "days since 1900-01-01", calendar), "1900-02-30T00:00:00")
        << calendar;
  for (const char* calendar : {"All years have exactly  365 days.", "gregorian_noleap", "NOLEAP "})
    EXPECT_EQ(respelled_date(59, "days since 2000-01-01", calendar), "2000-03-01T00:00:00")
        << calendar;
  EXPECT_EQ(respelled_date(59, "days since 1900-01-01", "365.25 days in every year"),
            "1900-02-29T00:00:00");
  EXPECT_EQ(respelled_date(59, "days since 1500-01-01", "gregorian_proleptic"),
            "1500-03-01T00:00:00");
  EXPECT_FALSE(respelled_date(59, "days since 1900-01-01", "36.5"));
}

TEST(Calendar, GivesNoDateWhereThereIsNone) {
  EXPECT_FALSE(format_date(1, "seconds", ""));
  EXPECT_FALSE(format_date(1, "seconds since initialization", ""));
  EXPECT_FALSE(format_date(1, "months since 2000-01-01", "standard"));
  EXPECT_FALSE(format_date(1, "days since 2000-13-01", ""));
  EXPECT_FALSE(format_date(1, "days since 2000-01-01", "none"));
  EXPECT_FALSE(format_date(NAN, "days since 2000-01-01", ""));
  EXPECT_FALSE(format_date(-1e6, "days since 2000-01-01", ""));
  EXPECT_FALSE(format_date(1e9, "days since 2000-01-01", ""));
}

}  // namespace
}  // namespace bw
