add_library(syntick_lab_frame_flood STATIC frame_sender.cpp reply_checker.cpp)
target_link_libraries(syntick_lab_frame_flood PUBLIC syntick_lab_flood syntick_lab_frames syntick_keyring)
syntick_embed_bpf_object(syntick_lab_frame_flood replies replies.bpf.cpp)
# Nearly all of its time is spent in the kernel and in the packet forger.
syntick_mark_control_plane(syntick_lab_frame_flood)
