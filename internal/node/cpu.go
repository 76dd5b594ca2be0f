package node

import (
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/host/cpu"
)

func sampleCPU() admission.CPUSample {
	return admission.CPUSample{UsedTime: cpu.ReadUsedTime(), ProcessorCount: cpu.GetProcessorLimit()}
}
