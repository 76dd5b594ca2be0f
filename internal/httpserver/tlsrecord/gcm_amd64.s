//go:build !purego

#include "textflag.h"

// byteReversal is the VPSHUFB mask that reverses a 16-byte block.
DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// polynomial is the POLYVAL modulus x^128 + x^127 + x^126 + x^121 + 1, without its top term.
DATA polynomial<>+0(SB)/8, $1
DATA polynomial<>+8(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// laneOffsets is 0, 1, 2 and 3 in the low words of four lanes, and then the step of 4.
DATA laneOffsets<>+16(SB)/8, $1
DATA laneOffsets<>+32(SB)/8, $2
DATA laneOffsets<>+48(SB)/8, $3
DATA laneOffsets<>+64(SB)/8, $4
GLOBL laneOffsets<>(SB), RODATA|NOPTR, $80

// EXPAND_ROUND replaces the round key in X0 by the next one, and stores it at offset.
#define EXPAND_ROUND(roundConstant, offset) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;          \
	VPSLLDQ          $4, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPSLLDQ          $8, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPXOR            X1, X0, X0;             \
	VMOVDQU          X0, offset(DI)

// func expandKey(roundKeys *[11][16]byte, key *[16]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    roundKeys+0(FP), DI
	MOVQ    key+8(FP), SI
	VMOVDQU (SI), X0
	VMOVDQU X0, (DI)
	EXPAND_ROUND(0x01, 16)
	EXPAND_ROUND(0x02, 32)
	EXPAND_ROUND(0x04, 48)
	EXPAND_ROUND(0x08, 64)
	EXPAND_ROUND(0x10, 80)
	EXPAND_ROUND(0x20, 96)
	EXPAND_ROUND(0x40, 112)
	EXPAND_ROUND(0x80, 128)
	EXPAND_ROUND(0x1b, 144)
	EXPAND_ROUND(0x36, 160)
	RET

// FOLD adds low times x^-64 to high: one step of a Montgomery reduction. It overwrites low.
#define FOLD(low, high, modulus, scratch) \
	VPCLMULQDQ $0x10, modulus, low, scratch; \
	VPSHUFD    $0x4e, low, low;              \
	VPTERNLOGD $0x96, scratch, low, high

// func multiplyInto(product, factor *fieldElement)
TEXT ·multiplyInto(SB), NOSPLIT, $0-16
	MOVQ       product+0(FP), DI
	MOVQ       factor+8(FP), SI
	VMOVDQU    (DI), X0
	VMOVDQU    (SI), X1
	VMOVDQU    polynomial<>(SB), X6
	VPCLMULQDQ $0x00, X1, X0, X2
	VPCLMULQDQ $0x01, X1, X0, X3
	VPCLMULQDQ $0x10, X1, X0, X5
	VPCLMULQDQ $0x11, X1, X0, X4
	VPXOR      X5, X3, X3
	FOLD(X2, X3, X6, X5)
	FOLD(X3, X4, X6, X5)
	VMOVDQU    X4, (DI)
	RET

// Registers of sealChunks:
//   Z0-Z3    16 blocks           Z4-Z6   low, middle and high products   Z7, Z8  scratch
//   Z9       hash (lane 0)       Z10     4 counters   Z11  counter step
//   Z12      byteReversal        Z13     polynomial
//   Z16-Z26  round keys          Z27-Z30 hash key powers 16 down to 1

#define START_BLOCKS(blocks) \
	VPSHUFB Z12, Z10, blocks; \
	VPADDD  Z11, Z10, Z10;    \
	VPXORD  Z16, blocks, blocks

#define AES_ROUND(roundKey) \
	VAESENC roundKey, Z0, Z0; \
	VAESENC roundKey, Z1, Z1; \
	VAESENC roundKey, Z2, Z2; \
	VAESENC roundKey, Z3, Z3

// FINISH_BLOCKS stores the ciphertext, and leaves it byte-reversed in blocks.
#define FINISH_BLOCKS(blocks, offset) \
	VPXORD      offset(SI), Z26, Z7; \
	VAESENCLAST Z7, blocks, blocks;  \
	VMOVDQU64   blocks, offset(DI);  \
	VPSHUFB     Z12, blocks, blocks

#define ADD_PRODUCT(blocks, powers) \
	VPCLMULQDQ $0x00, powers, blocks, Z7; \
	VPXORD     Z7, Z4, Z4;                \
	VPCLMULQDQ $0x01, powers, blocks, Z7; \
	VPCLMULQDQ $0x10, powers, blocks, Z8; \
	VPTERNLOGD $0x96, Z7, Z8, Z5;         \
	VPCLMULQDQ $0x11, powers, blocks, Z7; \
	VPXORD     Z7, Z6, Z6

// func sealChunks(keys *vectorKeys, state *vectorState, output, input *byte, chunkCount int)
TEXT ·sealChunks(SB), NOSPLIT, $0-40
	MOVQ keys+0(FP), AX
	MOVQ state+8(FP), BX
	MOVQ output+16(FP), DI
	MOVQ input+24(FP), SI
	MOVQ chunkCount+32(FP), CX

	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VMOVDQU64       176(AX), Z27
	VMOVDQU64       240(AX), Z28
	VMOVDQU64       304(AX), Z29
	VMOVDQU64       368(AX), Z30
	VBROADCASTI32X4 byteReversal<>(SB), Z12
	VBROADCASTI32X4 polynomial<>(SB), Z13
	VBROADCASTI32X4 laneOffsets<>+64(SB), Z11
	VBROADCASTI32X4 0(BX), Z10
	VPADDD          laneOffsets<>(SB), Z10, Z10
	VMOVDQU         16(BX), X9

chunk:
	START_BLOCKS(Z0)
	START_BLOCKS(Z1)
	START_BLOCKS(Z2)
	START_BLOCKS(Z3)
	AES_ROUND(Z17)
	AES_ROUND(Z18)
	AES_ROUND(Z19)
	AES_ROUND(Z20)
	AES_ROUND(Z21)
	AES_ROUND(Z22)
	AES_ROUND(Z23)
	AES_ROUND(Z24)
	AES_ROUND(Z25)
	FINISH_BLOCKS(Z0, 0)
	FINISH_BLOCKS(Z1, 64)
	FINISH_BLOCKS(Z2, 128)
	FINISH_BLOCKS(Z3, 192)

	// The blocks that depend on the previous hash come last, which shortens the loop's critical path.
	VPXORD Z4, Z4, Z4
	VPXORD Z5, Z5, Z5
	VPXORD Z6, Z6, Z6
	ADD_PRODUCT(Z3, Z30)
	ADD_PRODUCT(Z2, Z29)
	ADD_PRODUCT(Z1, Z28)
	VPXORD Z9, Z0, Z0
	ADD_PRODUCT(Z0, Z27)
	FOLD(Z4, Z5, Z13, Z7)
	FOLD(Z5, Z6, Z13, Z7)

	// Add the four lanes. A write to X9 clears the other lanes of Z9.
	VEXTRACTI32X4 $1, Z6, X7
	VEXTRACTI32X4 $2, Z6, X8
	VEXTRACTI32X4 $3, Z6, X9
	VPTERNLOGD    $0x96, X7, X8, X6
	VPXOR         X6, X9, X9

	ADDQ $256, SI
	ADDQ $256, DI
	DECQ CX
	JNZ  chunk

	VMOVDQU X10, 0(BX)
	VMOVDQU X9, 16(BX)
	VZEROUPPER
	RET
