# A boot sector that counts in memory and on its disk. It prints B and the disk's highest count at boot, W and each count
# that the disk has confirmed, X if the disk disagrees with its memory, and E on an I/O error.
.code16
  xor %ax,%ax; mov %ax,%ds; mov %ax,%es; mov %ax,%ss; mov $0x7000,%sp; sti
  xor %ebp,%ebp; xor %edi,%edi
scan: mov %edi,%eax; call read; cmp %ebp,%eax; jbe 1f; mov %eax,%ebp
1: inc %di; cmp $64,%di; jb scan
  mov $'B',%cl; call say
next: hlt; hlt; hlt; hlt; hlt
  mov %ebp,%eax; call read; cmp %ebp,%eax; jne wrong
  lea 1(%ebp),%eax; call read; cmp %ebp,%eax; jbe fine
wrong: mov $'X',%cl; call say
fine: inc %ebp; mov %ebp,0x8000; mov %ebp,%eax; mov $0x43,%bh; call disk
  mov $'W',%cl; call say; jmp next
read: mov $0x42,%bh; call disk; mov 0x8000,%eax; ret
disk: and $63,%eax; inc %ax; shl $3,%ax; mov %eax,lba
2: movw $1,count; mov $packet,%si; mov %bh,%ah; xor %al,%al; mov $0x80,%dl; pushal; int $0x13; popal; jnc 3f
  mov $'E',%cl; call say; hlt; jmp 2b
3: ret
say: pushal; mov $0x3f8,%dx; mov %cl,%al; out %al,%dx; mov $8,%cx
4: rol $4,%ebp; mov %bp,%ax; and $15,%al; add $'a',%al; out %al,%dx; loop 4b
  mov $10,%al; out %al,%dx; popal; ret
packet: .word 16
count: .word 1, 0x8000, 0
lba: .quad 0
.org 510
.word 0xaa55
