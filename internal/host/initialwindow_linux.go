package host

import (
	"cmp"
	"slices"

	"github.com/jsimonetti/rtnetlink/v2"
	"golang.org/x/sys/unix"
)

const kernelDefaultPackets = 10

// ReadInitialWindow returns the smallest initial window of the default routes in the main table, or 0
// if there is none or the table cannot be read.
func ReadInitialWindow() int {
	connection, err := rtnetlink.Dial(nil)
	if err != nil {
		return 0
	}
	defer connection.Close()
	routes, _ := connection.Route.List()
	var windows []int
	for _, route := range routes {
		if route.DstLength == 0 && route.Table == unix.RT_TABLE_MAIN && route.Type == unix.RTN_UNICAST {
			metrics := cmp.Or(route.Attributes.Metrics, new(rtnetlink.RouteMetrics))
			windows = append(windows, cmp.Or(int(metrics.InitCwnd), kernelDefaultPackets))
		}
	}
	if len(windows) == 0 {
		return 0
	}
	return slices.Min(windows)
}
