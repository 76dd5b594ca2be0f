package host

import "log/slog"

const (
	// directoryIncrement gives each thread about a tenth of the weight of a server's. journal/bug-cpu-shortage.md has the measurements.
	directoryIncrement = 10
	maxNiceValue       = 19
)

// YieldToServers makes a directory node leave shared cores to servers. Viewers that an overloaded server cannot
// serve ask directory nodes, which would otherwise take more of its CPU time. A process calls it once.
func YieldToServers(logger *slog.Logger) {
	if err := raiseNiceValue(directoryIncrement); err != nil {
		logger.Warn("cannot lower the scheduling priority; give this node cores that no server uses", "error", err)
	}
}
