# N31: A group is deleted, and the answer is that there was none (open)

**Found by** the check of the promises, on real processes.

**How it showed.** While coordinators changed, about one `DELETE /v1/groups/NAME` in 700 got 404 and was carried out. With no change, none of 7,195 did. 88ad6d97 does the same.

**Cause.** Not traced. Probably the node sends the request again to the next coordinator, after the first has saved it.

**Fix.** Not yet tried. After an attempt whose outcome is unknown, "not found" should be reported as unknown.

**Test.** `GroupApisTest.deletionThatMeetsAChangeOfCoordinatorIsNotToldThatThereWasNoGroup` is expected to fail.

**Cost.** None so far.
