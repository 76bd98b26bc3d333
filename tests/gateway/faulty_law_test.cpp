// A switch over HTTP, to a law that has already stopped a turbine.
#include "gateway/orders/known_laws.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

class AFaultyLaw : public Site {};

TEST_F(AFaultyLaw, IsGivenToNoFurtherTurbine) {
  const Hash law = find_law(known_laws(), "storm_control")->fingerprint;
  machines[0].array.for_unit(0, [&](ScriptedArray::Replica& it) {
    it.report.law = law;
    it.report.law_fault = LawFault::crashed;
  });
  pass(500ms);
  const auto answer = call(0, "POST", "laws/switch", {{"turbines", {1}}, {"law", "storm_control"}});
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.body.dump(), HasSubstr("storm_control is faulty, and has stopped turbine 0"));
}

}  // namespace
}  // namespace tidal::gateway
