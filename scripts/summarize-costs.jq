# Derives the cost of one operation from the five workloads of "measure-figures.sh CHECKOUT costs".
#
# A workload's excess over the idle fleet is taken as a sum of deliveries, saves and copies, each at a fixed cost. The three
# workloads give three equations. A copy is one segment that a replica receives, so it is the cost of a replica for 2 s.
# The mix is not derived: it divides everything by its deliveries, including saves, copies, handshakes and the idle cost.
# server-us is the servers' CPU time, and load-us the load generator's.
. as [$idle, $delivery, $save, $replica, $mix]
| def compute_unit_costs($figure):
    def solve_for($operation; $run):
      .[$operation] = 0
      | .[$operation] = ($run[$figure] - $idle[$figure] - ([to_entries[] | .value * ($run[.key] - $idle[.key])] | add))
        / ($run[$operation] - $idle[$operation]);
    # Gauss-Seidel iteration converges, because each workload is dominated by its own operation.
    reduce range(20) as $_ ({deliveries: 0, saves: 0, copies: 0};
      solve_for("saves"; $save) | solve_for("deliveries"; $delivery) | solve_for("copies"; $replica))
    | .mix = $mix[$figure] / $mix.deliveries;
  def format_costs($name; $figure; $factor; $precision):
    compute_unit_costs($figure) | map_values(. * $factor * $precision | round / $precision)
    | "\($name): delivery=\(.deliveries) save=\(.saves) copy=\(.copies) mix=\(.mix)";
  [format_costs("server-us"; "servers"; 1e6; 1), format_costs("packets"; "packets"; 1; 100), format_costs("load-us"; "load"; 1e6; 1)]
  + [if all(.valid and .viol == 0) then empty else "INVALID" end]
| join("; ")
