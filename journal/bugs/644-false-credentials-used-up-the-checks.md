# 644. False credentials used up the checks that members need

**Found by** a model that read `SECURITY.md` against the promises.

**How it showed.** On a real node, after 64 false credentials from one address, 40 members in its subnet were refused 145 times before all were in.
In virtual time, 1,500 subnets that went on sending false ones left a member no check in ten minutes.

**Cause.** One address's failures all counted against its subnet. A subnet that had failed drew on the common 100 checks a second like any other. And a check that the common quota refused was still charged to the subnet.

**Fix.** Failures are remembered exactly, by address and by subnet. One address adds at most a quarter of what its subnet is allowed. The last 256 checks are left for subnets with no failure, and a refusal costs nothing.

**Tests.** `a_neighbour_s_false_credentials_get_no_member_refused` on a real node; `one_address_s_false_credentials_...`, `many_subnets_that_go_on_sending_...` and `a_check_that_is_refused_costs_its_subnet_nothing`. Each failed before.

**Cost.** Up to about 5 MB under attack (calculated). Members behind one NAT fall to the trickle after 8 failures there, where they had 32.

**Left.** [Each subnet's first false credential](641-strangers-outside-their-share.md) is checked like a true one.
