package node

import (
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/host/cpu"
)

// sampleCPU ignores the other processes on the cores, because their load can grow with each refusal (journal/cpu-capacity.md).
func (s *server) sampleCPU() admission.CPUSample {
	return admission.CPUSample{UsedTime: cpu.ReadUsedTime(), ProcessorCount: s.cpuCapacity.GetUsage().MaxCores}
}
