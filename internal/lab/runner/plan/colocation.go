package plan

import "bitlark.example/bitlark/internal/cluster"

// minColocatedAudience bounds the number of streams whose history every host must export.
const minColocatedAudience = 100

// IsColocated reports whether Spec.ColocateViewers applies to the initial viewers of stream.
func (p *Plan) IsColocated(stream int) bool {
	return p.ColocateViewers && p.Scenario.Streams[stream].ViewerCount >= minColocatedAudience
}

// GetWorkerEndpoint returns a Node whose first port is where worker receives viewers.
func (p *Plan) GetWorkerEndpoint(worker int) Node {
	return Node{HostName: p.Hosts[p.GetWorkerHost(worker)], BasePort: portLimit - 1 - worker/p.countWorkerHosts()}
}

// ListHandoverTargets returns one worker of each other host, with the public addresses of that host's servers.
func (p *Plan) ListHandoverTargets(sender int) map[int][]string {
	addressesByHost, targets := make(map[int][]string), make(map[int][]string)
	for _, node := range p.Nodes {
		if node.Role == cluster.RoleServer {
			addressesByHost[node.Host] = append(addressesByHost[node.Host], node.GetAddress(PortPublic))
		}
	}
	for offset := range p.countWorkerHosts() {
		if worker := sender - sender%p.countWorkerHosts() + offset; worker != sender {
			targets[worker] = addressesByHost[p.GetWorkerHost(worker)]
		}
	}
	return targets
}
