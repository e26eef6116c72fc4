# A boot sector that counts, 18 times a second, on its disk and in 128 pages of its memory.
# It prints "B" when it boots, "#NUMBER;" before it stores a number, and "!" if the two disagree.
    .code16
    .set count, 0x7e00
    .set buffer, 0x8000
    .set read, 0x4200
    .set write, 0x4300

    xor %ax, %ax
    mov %ax, %ds
    mov %ax, %ss
    mov $0x7c00, %sp
    mov $'B', %al
    call put
    mov $read, %ax
    call disk
    mov buffer, %eax
    mov %eax, count

store:
    mov $0x1000, %bx
1:  mov %bx, %es
    mov count, %eax
    mov %eax, %es:0
    add $0x100, %bx
    cmp $0x9000, %bx
    jne 1b
    sti
    hlt

    mov $read, %ax
    call disk
    mov buffer, %eax
    cmp count, %eax
    jne wrong
    mov $0x1000, %bx
1:  mov %bx, %es
    cmp %es:0, %eax
    jne wrong
    add $0x100, %bx
    cmp $0x9000, %bx
    jne 1b

    incl count
    mov count, %ebx
    mov %ebx, buffer
    mov $'#', %al
    call put
    mov $8, %cx
1:  rol $4, %ebx
    mov %bl, %al
    and $15, %al
    add $'a', %al
    call put
    loop 1b
    mov $';', %al
    call put
    mov $write, %ax
    call disk
    jmp store

wrong:
    mov $'!', %al
    call put
    cli
    hlt

put:
    mov $0x3f8, %dx
    out %al, %dx
    ret

disk:
    mov $0x80, %dl
    mov $request, %si
    int $0x13
    jc wrong
    ret

# One sector, at the start of the second block.
request:
    .word 16, 1, buffer, 0
    .quad 8

    .org 510
    .word 0xaa55
